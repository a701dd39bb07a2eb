//! The client against a server that records its requests, or whose responses are longer than any valid one.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Mutex;
use std::thread;

use buttonwood_runtime::ObjectStore;
use buttonwood_s3::{S3Credential, S3Location, S3Store};

/// Exceeds the kernel's socket buffers many times.
const BODY_MIB: usize = 256;

fn build_location(listener: &TcpListener) -> S3Location {
    S3Location {
        endpoint: format!("http://{}", listener.local_addr().unwrap()),
        region: "test".to_owned(),
        bucket: "history".to_owned(),
        prefix: "main".to_owned(),
    }
}

fn build_credential(session_token: Option<&str>) -> S3Credential {
    let [access_key_id, secret_access_key] = ["test"; 2].map(str::to_owned);
    S3Credential { access_key_id, secret_access_key, session_token: session_token.map(Into::into) }
}

#[test]
fn an_upload_has_a_checksum_and_the_latest_readable_session_token() {
    /// The SHA-256 of no bytes.
    const CHECKSUM: &str = "x-amz-checksum-sha256: 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let readings = Mutex::new([None, Some(build_credential(Some("second"))), None].into_iter());
    let read_current = move || readings.lock().unwrap().next().flatten();
    let (location, credential) = (build_location(&listener), build_credential(Some("first")));
    let store = S3Store::with_renewal(location, credential, read_current);
    let server = thread::spawn(move || {
        [(); 3].map(|()| {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let headers = "etag: \"1\"\r\ncontent-length: 0\r\nconnection: close";
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n").unwrap();
            head
        })
    });
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for _ in 0..3 {
        runtime.block_on(store.create_object("object", Default::default())).unwrap();
    }
    for (head, token) in server.join().unwrap().iter().zip(["first", "second", "second"]) {
        let expected = [CHECKSUM.to_owned(), format!("x-amz-security-token: {token}")];
        assert!(expected.iter().all(|line| head.contains(line)), "{head:?}");
    }
}

#[test]
fn a_listing_reads_full_pages() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = S3Store::new(build_location(&listener), build_credential(None));
    thread::spawn(move || {
        for (page, token) in [(0, "<NextContinuationToken>1</NextContinuationToken>"), (1, "")] {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            let objects = String::from_iter((0..1_000).map(|index| {
                let time = "<LastModified>2020-01-01T00:00:00Z</LastModified>";
                format!("<Contents><Key>main/log/{page}{index:0>900}</Key><Size>1</Size>{time}</Contents>")
            }));
            let body = format!("<ListBucketResult>{objects}{token}</ListBucketResult>");
            let headers = format!("content-length: {}\r\nconnection: close", body.len());
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").unwrap();
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    assert_eq!(runtime.block_on(store.list_objects("log")).unwrap().len(), 2_000);
}

#[test]
fn an_oversized_response_is_not_read_to_its_end() {
    for status in ["206 Partial Content", "403 Forbidden"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = S3Store::new(build_location(&listener), build_credential(None));
        let server = thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            let headers =
                format!("content-range: bytes 0-9/10\r\ncontent-length: {}", BODY_MIB << 20);
            write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n").unwrap();
            let chunk = vec![b'x'; 1 << 20];
            (0..BODY_MIB).take_while(|_| stream.write_all(&chunk).is_ok()).count()
        });
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert!(runtime.block_on(store.read_range("object", 0..10)).is_err());
        let sent_mib = server.join().unwrap();
        assert!(sent_mib < BODY_MIB / 2, "{status}: the client has read {sent_mib} MiB");
    }
}

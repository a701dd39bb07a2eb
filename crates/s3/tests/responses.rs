//! The client against a server whose responses are longer than any valid one.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use buttonwood_runtime::ObjectStore;
use buttonwood_s3::{S3Credential, S3Location, S3Store};

/// Exceeds the kernel's socket buffers many times.
const BODY_MIB: usize = 256;

#[test]
fn an_oversized_response_is_not_read_to_its_end() {
    for status in ["206 Partial Content", "403 Forbidden"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let location = S3Location {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            region: "test".to_owned(),
            bucket: "history".to_owned(),
            prefix: "main".to_owned(),
        };
        let server = thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            let headers =
                format!("content-range: bytes 0-9/10\r\ncontent-length: {}", BODY_MIB << 20);
            write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n").unwrap();
            let chunk = vec![b'x'; 1 << 20];
            (0..BODY_MIB).take_while(|_| stream.write_all(&chunk).is_ok()).count()
        });
        let [access_key_id, secret_access_key] = ["test"; 2].map(str::to_owned);
        let store = S3Store::new(location, S3Credential { access_key_id, secret_access_key });
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert!(runtime.block_on(store.read_range("object", 0..10)).is_err());
        let sent_mib = server.join().unwrap();
        assert!(sent_mib < BODY_MIB / 2, "{status}: the client has read {sent_mib} MiB");
    }
}

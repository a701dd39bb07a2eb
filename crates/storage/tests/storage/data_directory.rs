//! The data directory's lock and identity.

use super::*;

#[test]
fn directory_is_locked_while_it_or_its_store_is_open() {
    let root = tempfile::tempdir().unwrap();
    let store = open_native_store(root.path());
    let result = DataDirectory::open(&Host::real(), root.path(), IDENTITY);
    assert!(matches!(result, Err(StorageError::Locked { .. })));
    drop(store);
    assert!(DataDirectory::open(&Host::real(), root.path(), IDENTITY).is_ok());
}

#[test]
fn mismatch_names_the_field_and_both_values() {
    let root = tempfile::tempdir().unwrap();
    let get_error = |identity| {
        DataDirectory::open(&Host::real(), root.path(), identity).err().unwrap().to_string()
    };
    drop(open_native_store(root.path()));
    let error = get_error(DirectoryIdentity { node: NodeId::Relayer(2), ..IDENTITY });
    assert!(error.ends_with("has node checker-1, but this node has node relayer-2"), "{error}");
    let error = get_error(DirectoryIdentity { network: NetworkId([2; 32]), ..IDENTITY });
    assert!(error.contains("network 0101") && error.contains("network 0202"), "{error}");

    std::fs::write(root.path().join("identity"), "format_version=99\n").unwrap();
    assert!(get_error(IDENTITY).contains("has format_version 99"));
    std::fs::write(root.path().join("identity"), [0xff; 9]).unwrap();
    assert!(get_error(IDENTITY).contains("is corrupt"));
}

#[test]
fn a_start_rewrites_an_identity_that_is_overwritten_or_has_an_earlier_or_flipped_version() {
    let root = tempfile::tempdir().unwrap();
    drop(open_native_store(root.path()));
    let path = root.path().join("identity");
    let expected = std::fs::read_to_string(&path).unwrap();
    let (_, other_fields) = expected.split_once('\n').unwrap();
    let first_release =
        format!("format_version=1\n{}", other_fields.split_once("checksum").unwrap().0);
    for contents in [
        "\0".repeat(expected.len()),
        "\u{e9}".to_owned() + &"x".repeat(expected.len() - 2),
        format!("format_version=0\n{other_fields}"),
        first_release,
        expected[..60].to_owned() + &"\0".repeat(expected.len() - 60),
    ] {
        std::fs::write(&path, contents).unwrap();
        DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap();
        assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
    }
    let (fields, checksum) = expected.split_at(expected.find("checksum").unwrap());
    let other_node = fields.replace("checker-1", "checker-2") + &"\0".repeat(checksum.len());
    std::fs::write(&path, other_node).unwrap();
    assert!(DataDirectory::open(&Host::real(), root.path(), IDENTITY).is_err());
}

#[test]
fn only_a_raised_format_version_shuts_out_the_previous_release() {
    use buttonwood_runtime::FormatVersion;
    use buttonwood_runtime::next_version::NEXT_FORMAT_VERSION;

    let (root, next_host) = (tempfile::tempdir().unwrap(), Host::real().with_next_version());
    let open = |host: &Host| DataDirectory::open(host, root.path(), IDENTITY);
    assert_eq!(open(&next_host).unwrap().get_format_version(), FormatVersion::MIN);
    assert!(open(&Host::real()).is_ok());

    let directory = open(&next_host).unwrap();
    for version in [NEXT_FORMAT_VERSION, FormatVersion::MIN] {
        directory.raise_format_version(version).unwrap();
    }
    drop(directory);
    let error = open(&Host::real()).err().unwrap().to_string();
    assert!(error.contains(&format!("has format_version {NEXT_FORMAT_VERSION}")), "{error}");

    // The checksum tells a flipped digit from an earlier version.
    let path = root.path().join("identity");
    let [raised, flipped] = [NEXT_FORMAT_VERSION, FormatVersion::MIN].map(|it| format!("={it}\n"));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replacen(&raised, &flipped, 1))
        .unwrap();
    assert_eq!(open(&next_host).unwrap().get_format_version(), NEXT_FORMAT_VERSION);
}

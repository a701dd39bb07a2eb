//! Reads and writes the files below one directory of a bundle.

use std::fs;
use std::path::{Component, Path};

use buttonwood_server::DeploymentError;
use buttonwood_server::error::{IoContext, refuse_change};
use buttonwood_server::files::{SECRET_MODE, create_directory, get_parent, replace_file};
use buttonwood_server::layout::{CONFIG_FILE, GENERATION_FILE, list_names};

use crate::Files;

/// Leaves out hidden files, which are temporary, and the names for which `is_excluded` holds.
pub fn read_files(
    directory: &Path,
    is_excluded: fn(&str) -> bool,
) -> Result<Files, DeploymentError> {
    let mut files = Files::new();
    for name in list_names(directory).with_path("list", directory)? {
        let path = directory.join(&name);
        if name.starts_with('.') || is_excluded(&name) {
            continue;
        } else if path.is_dir() {
            let nested = read_files(&path, is_excluded)?.into_iter();
            files.extend(
                nested.map(|(nested_name, bytes)| (format!("{name}/{nested_name}"), bytes)),
            );
        } else {
            files.insert(name, fs::read(&path).with_path("read", &path)?);
        }
    }
    Ok(files)
}

/// Writes those of `files` that differ, and returns their names. A node's configuration follows the
/// files that it names, because the node starts as soon as it exists, and its generation comes last.
pub fn write_files<'a>(
    directory: &Path,
    files: &'a Files,
) -> Result<Vec<&'a str>, DeploymentError> {
    let mut names = Vec::from_iter(files.keys().map(String::as_str));
    let is_inside =
        |name: &str| Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
    if let Some(name) = names.iter().find(|name| !is_inside(name)) {
        return Err(refuse_change(format!("{name:?} is not a path below {}", directory.display())));
    }
    names.retain(|name| fs::read(directory.join(name)).ok().as_ref() != Some(&files[*name]));
    names.sort_by_key(|name| (*name == GENERATION_FILE, *name == CONFIG_FILE));
    for name in &names {
        let path = directory.join(name);
        create_directory(get_parent(&path))?;
        replace_file(&path, &files[*name], SECRET_MODE)?;
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_files_below_the_directory_are_written() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("node");
        let build_files =
            |names: &[&str]| Files::from_iter(names.iter().map(|name| (name.to_string(), vec![1])));
        let names = ["tls/key.pem", CONFIG_FILE, GENERATION_FILE];
        let files = build_files(&names);
        assert_eq!(write_files(&directory, &files).unwrap(), names);
        assert!(write_files(&directory, &files).unwrap().is_empty());
        assert_eq!(read_files(&directory, |_| false).unwrap(), files);
        let outside = root.path().join("outside");
        for name in ["../outside", outside.to_str().unwrap()] {
            assert!(write_files(&directory, &build_files(&[name])).is_err() && !outside.exists());
        }
    }
}

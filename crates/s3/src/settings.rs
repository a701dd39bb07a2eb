//! Where a group's objects are, and the credential for them.

use hyper::Uri;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct S3Location {
    /// A URL without a path. Requests name the bucket in the path.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// Without a slash at either end.
    pub prefix: String,
}

/// It has no `Debug`, so that it cannot reach a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Credential {
    pub access_key_id: String,
    pub secret_access_key: String,
    /// Of a temporary credential.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session_token: Option<String>,
}

/// Returns whether `name` needs no escaping in a URL, and is no relative path.
fn is_plain_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl S3Location {
    pub fn validate(&self) -> Result<(), String> {
        let Self { endpoint, region, bucket, prefix } = self;
        let is_endpoint_valid = endpoint.parse::<Uri>().is_ok_and(|uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri.host().is_some_and(|host| !host.is_empty())
                // `Uri` accepts any text as a port, and then reports none.
                && (uri.port().is_some() || uri.host() == uri.authority().map(|it| it.as_str()))
                && uri.path_and_query().is_none_or(|path| path == "/")
                && !endpoint.contains(['@', '#'])
        });
        let expected_name = "a letter or digit followed by letters, digits, '-', '_' and '.'";
        if !is_endpoint_valid {
            Err(format!("endpoint is {endpoint:?}, expected http(s)://HOST or http(s)://HOST:PORT"))
        } else if !is_plain_name(region) {
            Err(format!("region is {region:?}, expected {expected_name}"))
        } else if !is_plain_name(bucket) {
            Err(format!("bucket is {bucket:?}, expected {expected_name}"))
        } else if !prefix.split('/').all(is_plain_name) {
            Err(format!(
                "prefix is {prefix:?}, expected names between slashes, each {expected_name}"
            ))
        } else {
            Ok(())
        }
    }
}

impl S3Credential {
    /// The error quotes no value.
    pub fn validate(&self) -> Result<(), String> {
        let values = [
            ("access_key_id", &self.access_key_id),
            ("secret_access_key", &self.secret_access_key),
        ];
        let is_valid =
            |value: &str| !value.is_empty() && value.bytes().all(|it| it.is_ascii_graphic());
        let token = self.session_token.as_ref().map(|token| ("session_token", token));
        match values.into_iter().chain(token).find(|(_, value)| !is_valid(value)) {
            Some((key, _)) => Err(format!("{key} is empty or not printable ASCII without spaces")),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invalid_location_is_refused_with_its_key() {
        let valid = S3Location {
            endpoint: "https://store.invalid:9000".to_owned(),
            region: "us-east-1".to_owned(),
            bucket: "history".to_owned(),
            prefix: "main/chain-7".to_owned(),
        };
        assert_eq!(valid.validate(), Ok(()));
        let assert_refused = |key, location: S3Location| {
            assert!(location.validate().unwrap_err().starts_with(key), "{location:?}");
        };
        for endpoint in
            ["", "store.invalid", "s3://b", "https://a.invalid/b", "http://u:p@a.invalid"]
        {
            assert_refused("endpoint", S3Location { endpoint: endpoint.into(), ..valid.clone() });
        }
        for port in ["99999", "90O0", ""] {
            let endpoint = format!("https://a.invalid:{port}");
            assert_refused("endpoint", S3Location { endpoint, ..valid.clone() });
        }
        for endpoint in ["https://a.invalid/", "http://[::1]", "http://[::1]:9000"] {
            assert_eq!(
                S3Location { endpoint: endpoint.into(), ..valid.clone() }.validate(),
                Ok(())
            );
        }
        for prefix in ["", "/a", "a/", "a/../b", "a b"] {
            assert_refused("prefix", S3Location { prefix: prefix.into(), ..valid.clone() });
        }
        assert_refused("bucket", S3Location { bucket: "a/b".into(), ..valid.clone() });
        assert_refused("region", S3Location { region: "a\n".into(), ..valid });
    }
}

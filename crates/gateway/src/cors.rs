//! Which web pages may call the API.

use std::time::Duration;

use hyper::header::HeaderValue;
use hyper::{Method, Uri};
use tower_http::cors::{AllowHeaders, AllowOrigin, Any, CorsLayer};

/// The longest that Chromium caches a preflight response.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7_200);

/// The API uses no cookies, so credentials are never allowed.
pub(crate) fn build_cors_layer(allowed_origins: &[String]) -> Result<CorsLayer, String> {
    let origins = match allowed_origins {
        [origin] if origin == "*" => AllowOrigin::any(),
        origins => {
            let origins = origins.iter().map(|origin| parse_origin(origin));
            AllowOrigin::list(origins.collect::<Result<Vec<_>, _>>()?)
        }
    };
    Ok(CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .max_age(PREFLIGHT_MAX_AGE))
}

/// Returns `origin` as a browser sends it: in lower case, without a final slash or a default port.
fn parse_origin(origin: &str) -> Result<HeaderValue, String> {
    let uri = origin.to_ascii_lowercase().parse::<Uri>().ok();
    let uri = uri.filter(|uri| uri.path() == "/" && !origin.contains(['*', '@', '?', '#']));
    let header = uri.and_then(|uri| {
        let (scheme, authority) = (uri.scheme_str()?, uri.authority()?);
        let has_default_port =
            matches!((scheme, uri.port_u16()), ("http", Some(80)) | ("https", Some(443)));
        let address = if has_default_port { authority.host() } else { authority.as_str() };
        HeaderValue::try_from(format!("{scheme}://{address}")).ok()
    });
    header.ok_or_else(|| {
        format!("allowed_origins has {origin:?}; expected scheme://host[:port], or \"*\" alone")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origin_is_normalized_or_refused() {
        for origin in ["https://wallet.example", "HTTPS://Wallet.example:443/"] {
            assert_eq!(parse_origin(origin).unwrap(), "https://wallet.example");
        }
        assert_eq!(parse_origin("http://[::1]:5173").unwrap(), "http://[::1]:5173");
        for origin in ["", "*", "null", "wallet.example", "https://*.example", "https://a/b"] {
            assert!(parse_origin(origin).is_err(), "{origin}");
        }
    }
}

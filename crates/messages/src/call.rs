//! Pairs each request type of a service with its reply type.

/// One call of the service whose request and reply enums are `Request` and `Reply`.
pub trait Call<Request, Reply>: Into<Request> + Send {
    type Output: Send;

    /// Returns `None` if the server answered another call.
    fn extract_output(reply: Reply) -> Option<Self::Output>;
}

/// Defines a service's request and reply enums, with one variant and one [`Call`] for each type.
macro_rules! define_calls {
    (
        $request:ident, $reply:ident:
        $($call:ident -> $(#[$encoding:meta])? $output:ty,)*
    ) => {
        #[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[allow(clippy::large_enum_variant, reason = "a value lives for one call")]
        pub enum $request {
            $($call($call),)*
        }

        #[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[allow(clippy::large_enum_variant, reason = "a value lives for one call")]
        pub enum $reply {
            $($call($(#[$encoding])? $output),)*
        }

        $(
            impl From<$call> for $request {
                fn from(call: $call) -> Self {
                    Self::$call(call)
                }
            }

            impl $crate::Call<$request, $reply> for $call {
                type Output = $output;

                fn extract_output(reply: $reply) -> Option<$output> {
                    match reply {
                        $reply::$call(output) => Some(output),
                        _ => None,
                    }
                }
            }
        )*
    };
}
pub(crate) use define_calls;

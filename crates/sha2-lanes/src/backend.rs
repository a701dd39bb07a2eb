//! [`Backend`]: the instructions with which a batch is hashed.

/// A backend that this processor supports. No other can be constructed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend {
    uses_avx512: bool,
}

impl Backend {
    /// One input at a time with `sha2`, which uses the processor's SHA instructions.
    pub const SERIAL: Self = Self { uses_avx512: false };

    /// With AVX-512, SHA-256 runs in 16 lanes and SHA-512 in 8.
    #[inline]
    pub fn detect_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw") {
            return Self { uses_avx512: true };
        }
        Self::SERIAL
    }

    pub fn list_supported() -> Vec<Self> {
        let mut backends = vec![Self::detect_fastest(), Self::SERIAL];
        backends.dedup();
        backends
    }

    pub(crate) fn uses_avx512(self) -> bool {
        self.uses_avx512
    }
}

//! Ed25519 keys and signatures for millions of wallets and rows, at a twentieth of the usual cost.
//!
//! Wallet `w` has the secret scalar `a + w + 1`, and transfer `t` the nonce `r + t`. So a public key
//! or a signature's first half takes a few point additions instead of a multiplication, and many share
//! one field inversion. A verifier cannot tell, and has the same work. **Two such signatures reveal
//! every key**, so this must never sign for real money.

use std::sync::LazyLock;

use buttonwood_protocol::{
    NetworkId, Operation, PublicKey, SecretKey, Signature, SignedOperation, WalletKey,
};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::trace::TransferIndex;

/// The only wallet whose key has a seed, so that the SDK can sign for it.
pub const SEEDED_WALLET: u64 = u64::MAX;
const KEY_SEED: [u8; 32] = *b"buttonwood-bench wallet key seed";
const NONCE_SEED: [u8; 32] = *b"buttonwood-bench nonce seed\0\0\0\0\0";
const DIGIT_BITS: usize = 11;

/// The scalars from `first` on, and their points.
struct Progression {
    first: Scalar,
    first_point: EdwardsPoint,
}

static KEYS: LazyLock<Progression> = LazyLock::new(|| Progression::new(KEY_SEED));
static NONCES: LazyLock<Progression> = LazyLock::new(|| Progression::new(NONCE_SEED));
/// For each digit of a 64-bit number: the point of each of its values.
static DIGIT_POINTS: LazyLock<Vec<Vec<EdwardsPoint>>> = LazyLock::new(|| {
    let list_multiples = |shift| {
        let unit = EdwardsPoint::mul_base(&Scalar::from(1u64 << shift));
        let multiples =
            std::iter::successors(Some(EdwardsPoint::identity()), |sum| Some(sum + unit));
        multiples.take(1 << DIGIT_BITS).collect()
    };
    (0..64).step_by(DIGIT_BITS).map(list_multiples).collect()
});

impl Progression {
    /// `first` is the secret scalar of the Ed25519 key with this seed.
    fn new(seed: [u8; 32]) -> Self {
        let hash = Sha512::digest(seed);
        let first = Scalar::from_bytes_mod_order(clamp_integer(std::array::from_fn(|at| hash[at])));
        Self { first, first_point: EdwardsPoint::mul_base(&first) }
    }

    fn compute_point(&self, offset: u64) -> EdwardsPoint {
        let digits = (0..64).step_by(DIGIT_BITS).map(|shift| (offset >> shift) % (1 << DIGIT_BITS));
        let terms = digits.zip(&*DIGIT_POINTS).filter(|(digit, _)| *digit > 0);
        terms.fold(self.first_point, |sum, (digit, points)| sum + points[digit as usize])
    }

    fn encode_points(&self, offsets: impl Iterator<Item = u64>) -> impl Iterator<Item = [u8; 32]> {
        let points = offsets.scan(None, |previous: &mut Option<(u64, EdwardsPoint)>, offset| {
            let point = match previous {
                Some((last, point)) if last.checked_add(1) == Some(offset) => {
                    *point + ED25519_BASEPOINT_POINT
                }
                _ => self.compute_point(offset),
            };
            Some(previous.insert((offset, point)).1)
        });
        EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points)).into_iter().map(|point| point.0)
    }
}

fn get_key_offset(wallet: u64) -> u64 {
    wallet.wrapping_sub(SEEDED_WALLET)
}

/// Returns the key of [`SEEDED_WALLET`].
pub fn get_seeded_key() -> SecretKey {
    SecretKey::from_seed(KEY_SEED)
}

pub(super) fn derive_public_keys(
    wallets: impl Iterator<Item = u64>,
) -> impl Iterator<Item = PublicKey> {
    KEYS.encode_points(wallets.map(get_key_offset)).map(PublicKey)
}

/// Signs the operation of each transfer with the key of its wallet.
pub(super) fn sign_operations(
    network: NetworkId,
    transfers: &[(TransferIndex, u64)],
    build_operation: impl Fn(TransferIndex) -> Operation,
) -> impl Iterator<Item = SignedOperation> {
    let keys = derive_public_keys(transfers.iter().map(|(_, wallet)| *wallet));
    let nonce_points = NONCES.encode_points(transfers.iter().map(|(index, _)| u64::from(*index)));
    transfers.iter().zip(keys.zip(nonce_points)).map(
        move |(&(index, wallet), (key, nonce_point))| {
            let (signer, operation) = (WalletKey::Ed25519(key), build_operation(index));
            let mut signed =
                SignedOperation { signer, operation, signature: Signature([0; 64]).into() };
            let check = signed.build_ed25519_check(network).expect("the key is Ed25519");
            let hasher = Sha512::new().chain_update(nonce_point).chain_update(key.0);
            let hash = hasher.chain_update(check.get_message()).finalize();
            let secret = KEYS.first + Scalar::from(get_key_offset(wallet));
            let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
            let response = NONCES.first + Scalar::from(index) + challenge * secret;
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(&nonce_point);
            signature.0[32..].copy_from_slice(response.as_bytes());
            signed.signature = signature.into();
            signed
        },
    )
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{Action, ChainId};

    use super::*;
    use crate::load::build_transfer_id;

    const WALLETS: [u64; 8] = [0, 1, 2, 2_047, 99_000_000_000, u64::MAX - 1, SEEDED_WALLET, 0];

    #[test]
    fn a_key_depends_only_on_its_wallet() {
        let keys = Vec::from_iter(derive_public_keys(WALLETS.into_iter()));
        assert!(WALLETS.iter().flat_map(|w| derive_public_keys([*w].into_iter())).eq(keys.clone()));
        assert_eq!(std::collections::BTreeSet::from_iter(keys.iter().map(|key| key.0)).len(), 7);
        assert_eq!(keys[6], get_seeded_key().get_public_key());
    }

    #[test]
    fn the_protocol_accepts_each_signature_for_its_operation_only() {
        let network = NetworkId([7; 32]);
        let transfers = Vec::from_iter([0, 1, 2, 9, 10, 5, 1 << 22, !0].into_iter().zip(WALLETS));
        let build_operation = |index| Operation {
            chain: ChainId(0),
            transfer_id: build_transfer_id(index),
            valid_until_ms: 1,
            action: Action::Withdraw { outputs: Vec::new() },
            guard: None,
        };
        for mut signed in sign_operations(network, &transfers, build_operation) {
            assert!(signed.verify_signature(network).is_ok());
            signed.operation.valid_until_ms += 1;
            assert!(signed.verify_signature(network).is_err());
        }
    }
}

//! [`TestWallet`]: a wallet of any scheme, with all of its holders' secret keys.

use p256::ecdsa::signature::Signer;

use crate::ecdsa::to_compact_form;
use crate::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    Ed25519,
    P256,
    Ethereum,
    /// Two of three holders, who have the other schemes in order.
    Threshold,
}

impl Scheme {
    pub const ALL: [Self; 4] = [Self::Ed25519, Self::P256, Self::Ethereum, Self::Threshold];
}

#[derive(Clone, Debug)]
pub struct TestWallet {
    pub key: WalletKey,
    /// Every holder's secret key has these bytes.
    secret: SecretKey,
}

fn derive_p256_secret(secret: &SecretKey) -> p256::ecdsa::SigningKey {
    p256::ecdsa::SigningKey::from_slice(&secret.get_seed()).expect("the seed is below the order")
}

fn derive_ethereum_secret(secret: &SecretKey) -> k256::ecdsa::SigningKey {
    k256::ecdsa::SigningKey::from_slice(&secret.get_seed()).expect("the seed is below the order")
}

fn derive_wallet_key(scheme: Scheme, secret: &SecretKey) -> WalletKey {
    match scheme {
        Scheme::Ed25519 => WalletKey::Ed25519(secret.get_public_key()),
        Scheme::P256 => {
            WalletKey::P256(P256Key::from_point(derive_p256_secret(secret).verifying_key()))
        }
        Scheme::Ethereum => WalletKey::Ethereum(EthereumAddress::from_point(
            derive_ethereum_secret(secret).verifying_key(),
        )),
        Scheme::Threshold => {
            let holders = Scheme::ALL[..3].iter().map(|scheme| derive_wallet_key(*scheme, secret));
            let key = ThresholdKey::new(2, ThresholdSalt([7; _]), holders.collect());
            key.expect("the holders are distinct").into()
        }
    }
}

impl TestWallet {
    pub fn new(scheme: Scheme, secret: SecretKey) -> Self {
        Self { key: derive_wallet_key(scheme, &secret), secret }
    }

    pub fn sign_as_holder(&self, holder_index: u8, message: &WalletMessage) -> Signature {
        match self.key.get_holders()[usize::from(holder_index)] {
            WalletKey::P256(_) => {
                let signature: p256::ecdsa::Signature =
                    derive_p256_secret(&self.secret).sign(&message.encode_statement());
                Signature(signature.normalize_s().to_bytes().into())
            }
            WalletKey::Ethereum(_) => {
                let digest = message.build_typed_data().compute_digest();
                let (signature, recovery_id) =
                    derive_ethereum_secret(&self.secret).sign_prehash_recoverable(&digest);
                to_compact_form(signature, recovery_id.is_y_odd())
            }
            _ => message.sign(&self.secret),
        }
    }

    /// The message decides which holder of a threshold key does not sign.
    pub fn sign_message(&self, message: &WalletMessage) -> WalletSignature {
        let WalletKey::Threshold(_) = self.key else {
            return self.sign_as_holder(0, message).into();
        };
        let absent_index = message.encode_statement().last().map(|byte| byte % 3);
        let indexes = (0..3).filter(|index| Some(*index) != absent_index);
        WalletSignature::Threshold(
            indexes.map(|it| (it, self.sign_as_holder(it, message))).collect(),
        )
    }

    pub fn sign_operation(&self, network: NetworkId, operation: Operation) -> SignedOperation {
        let (signer, request) = (self.key.clone(), WalletRequest::Operation(operation.clone()));
        let message = WalletMessage { network, signer, request };
        SignedOperation {
            signature: self.sign_message(&message),
            signer: message.signer,
            operation,
        }
    }
}

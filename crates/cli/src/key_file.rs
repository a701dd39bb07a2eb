//! A wallet's key file: a plain seed, a seed encrypted with a passphrase, or only a public key.
//!
//! An encrypted file is one line: [`ENCRYPTED_FORMAT`], the address and, in hexadecimal, the
//! [`EncryptedSeed`]. Argon2id derives a ChaCha20-Poly1305 key, and the address is authenticated.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use argon2::{Algorithm, Argon2, Params, Version};
use buttonwood_client::Wallet;
use buttonwood_client::signing::{WALLET_FILE_PREFIX, WalletFile};
use buttonwood_deployment::read_text_file;
use buttonwood_protocol::{Address, decode, encode};
use buttonwood_runtime::Host;
use clap::Args;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use crate::failure::{Failure, FailureClass, IoContext};

/// The version fixes the algorithms and their parameters.
const ENCRYPTED_FORMAT: &str = "buttonwood-encrypted-key-1";
/// Precedes the version, in this and every later format.
pub const ENCRYPTED_PREFIX: &str = "buttonwood-encrypted-key-";
const ARGON2_MEMORY_KIB: u32 = 64 << 10;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;
const GROUP_AND_OTHER_PERMISSIONS: u32 = 0o077;

/// The salt, the ciphertext and the authentication tag.
type EncryptedSeed = ([u8; 32], [u8; 32], [u8; 16]);
type Passphrase = Zeroizing<String>;

#[derive(Args)]
pub struct PassphraseArguments {
    /// Read the key's passphrase from this file or pipe [default: ask on the terminal]
    #[arg(long, env = "BUTTONWOOD_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

fn refuse_key(code: &str, path: &Path, cause: &str) -> Failure {
    Failure::new(FailureClass::Configuration, code, format!("{}: {cause}", path.display()))
}

impl PassphraseArguments {
    fn read_passphrase(&self, key_file: &Path, prompt: &str) -> Result<Passphrase, Failure> {
        let refuse = |cause| refuse_key("PASSPHRASE_REQUIRED", key_file, cause);
        let text = Zeroizing::new(match &self.passphrase_file {
            Some(path) => read_text_file(path)?,
            None if io::stdin().is_terminal() => {
                let prompt = format!("{prompt} for {}: ", key_file.display());
                rpassword::prompt_password(prompt).with_action("read the passphrase")?
            }
            None => return Err(refuse("without a terminal, pass --passphrase-file")),
        });
        match text.trim_end_matches(['\r', '\n']) {
            "" => Err(refuse("the passphrase is empty")),
            passphrase => Ok(Zeroizing::new(passphrase.to_owned())),
        }
    }

    /// Asks twice on a terminal, since a mistyped passphrase would lose the key.
    pub fn read_new_passphrase(&self, key_file: &Path) -> Result<Passphrase, Failure> {
        let passphrase = self.read_passphrase(key_file, "New passphrase")?;
        if self.passphrase_file.is_none()
            && self.read_passphrase(key_file, "Repeat the passphrase")? != passphrase
        {
            return Err(refuse_key("PASSPHRASE_WRONG", key_file, "the two passphrases differ"));
        }
        Ok(passphrase)
    }
}

/// Each salt is random and encrypts one seed, so a constant nonce never repeats under one key.
fn derive_cipher(passphrase: &str, salt: &[u8]) -> (LessSafeKey, Nonce) {
    let parameters = Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, None);
    let parameters = parameters.expect("the constants are in range");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("the passphrase, salt and key have valid lengths");
    let key = UnboundKey::new(&CHACHA20_POLY1305, &*key).expect("the key has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

fn encode_encrypted(wallet: &Wallet, passphrase: &str) -> String {
    let (address, salt) = (wallet.get_address(), Host::real().get_random_seed());
    let (cipher, nonce) = derive_cipher(passphrase, &salt);
    let mut buffer = wallet.get_key().get_seed();
    let tag = cipher.seal_in_place_separate_tag(nonce, Aad::from(address.0), &mut buffer);
    let tag = tag.expect("a seed is short").as_ref().try_into().expect("a tag has 16 bytes");
    let encrypted: EncryptedSeed = (salt, buffer, tag);
    format!("{ENCRYPTED_FORMAT} {address} {}", hex::encode(encode(&encrypted)))
}

pub fn create_wallet_file(
    path: &Path,
    wallet: &Wallet,
    passphrase: Option<&str>,
) -> Result<(), Failure> {
    let line = Zeroizing::new(match passphrase {
        Some(passphrase) => encode_encrypted(wallet, passphrase),
        None => hex::encode(wallet.get_key().get_seed()),
    });
    create_private_file(path, &line)
}

/// The file appears complete and durable, with mode 0600, and never replaces another.
pub fn create_private_file(path: &Path, line: &str) -> Result<(), Failure> {
    let write_durably = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = NamedTempFile::new_in(directory)?;
        writeln!(file, "{line}")?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        File::open(directory)?.sync_all()
    };
    write_durably().with_action(format_args!("create {}", path.display()))
}

pub struct KeyFile<'a> {
    path: &'a Path,
    contents: Contents,
}

#[allow(clippy::large_enum_variant, reason = "a command reads one key")]
enum Contents {
    Plain(Wallet),
    Encrypted(Address, EncryptedSeed),
    Public(WalletFile),
}

/// Returns the version that ends the first word of an encrypted key.
fn parse_format_version(text: &str) -> Option<u8> {
    text.split_whitespace().next()?.strip_prefix(ENCRYPTED_PREFIX)?.parse().ok()
}

fn parse_contents(text: &str) -> Option<Contents> {
    Some(match Vec::from_iter(text.split_whitespace())[..] {
        [seed] => Contents::Plain(Wallet::from_seed(hex::FromHex::from_hex(seed).ok()?)),
        [ENCRYPTED_FORMAT, address, seed] => {
            Contents::Encrypted(address.parse().ok()?, decode(&hex::decode(seed).ok()?).ok()?)
        }
        _ => return None,
    })
}

impl<'a> KeyFile<'a> {
    /// No error quotes the contents, which may be a secret with one mistake in it.
    pub fn read(path: &'a Path) -> Result<Self, Failure> {
        let text = Zeroizing::new(read_text_file(path)?);
        if text.trim_start().starts_with(WALLET_FILE_PREFIX) {
            let file = text.parse::<WalletFile>();
            let file =
                file.map_err(|error| refuse_key("CONFIG_MALFORMED", path, &error.message))?;
            return Ok(Self { path, contents: Contents::Public(file) });
        }
        if let Some(version) = parse_format_version(&text).filter(|version| *version != 1) {
            let cause = format!("format version {version} is not the supported 1");
            return Err(refuse_key("CONFIG_FOREIGN_DATA", path, &cause));
        }
        let contents = parse_contents(&text).ok_or_else(|| {
            let cause = "expected a secret key of 64 hexadecimal digits, or an encrypted key, or a wallet file";
            refuse_key("CONFIG_MALFORMED", path, cause)
        })?;
        let metadata = path.metadata().with_action(format_args!("read {}", path.display()))?;
        let mode = metadata.permissions().mode() & 0o777;
        if mode & GROUP_AND_OTHER_PERMISSIONS != 0 {
            let cause = format!("mode {mode:04o} gives other users access; run `chmod 600` on it");
            return Err(refuse_key("KEY_EXPOSED", path, &cause));
        }
        Ok(Self { path, contents })
    }

    pub fn get_address(&self) -> Address {
        match &self.contents {
            Contents::Plain(wallet) => wallet.get_address(),
            Contents::Encrypted(address, _) => *address,
            Contents::Public(file) => file.key.compute_address(),
        }
    }

    /// Returns `None` for a secret key.
    pub fn get_wallet_file(&self) -> Option<&WalletFile> {
        match &self.contents {
            Contents::Public(file) => Some(file),
            _ => None,
        }
    }

    /// Reads the passphrase only if the key is encrypted.
    pub fn unlock_wallet(self, arguments: &PassphraseArguments) -> Result<Wallet, Failure> {
        let (address, (salt, ciphertext, tag)) = match self.contents {
            Contents::Plain(wallet) => return Ok(wallet),
            Contents::Encrypted(address, seed) => (address, seed),
            Contents::Public(_) => {
                return Err(refuse_key("CONFIG_MALFORMED", self.path, "it holds no secret key"));
            }
        };
        let passphrase = arguments.read_passphrase(self.path, "Passphrase")?;
        let (cipher, nonce) = derive_cipher(&passphrase, &salt);
        let (mut seed, data) = (Zeroizing::new(ciphertext), Aad::from(address.0));
        match cipher.open_in_place_separate_tag(nonce, data, tag.into(), &mut *seed, 0..) {
            Ok(_) => Ok(Wallet::from_seed(*seed)),
            Err(_) => {
                let cause = "the passphrase is wrong, or the file is damaged";
                Err(refuse_key("PASSPHRASE_WRONG", self.path, cause))
            }
        }
    }
}

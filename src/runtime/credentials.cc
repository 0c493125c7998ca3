#include "runtime/credentials.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <filesystem>

#include "config/files.h"
#include "config/text.h"

namespace minitx {
namespace {

// The labels carry the version of the format.
constexpr char kReadOnlyTokenLabel[] = "MINITX READ-ONLY TOKEN V1";
constexpr char kClientTokenLabel[] = "MINITX CLIENT TOKEN V1";
constexpr char kClusterTokenLabel[] = "MINITX CLUSTER TOKEN V1";
// Each generation of a file starts with its certificate.
constexpr ByteView kGenerationStart = "-----BEGIN CERTIFICATE-----";
constexpr size_t kGenerationIdBytes = 8;
constexpr std::array kFileCredentials = {Credential::kCluster, Credential::kClient,
                                         Credential::kReadOnly};

OpenSslPointer<X509> create_certificate(EVP_PKEY* key) {
  OpenSslPointer<X509> certificate(X509_new());
  X509* raw = certificate.get();
  X509_NAME* name = X509_get_subject_name(raw);
  // Peers pin the whole certificate, so it has the "no expiration" date of RFC 5280.
  MINITX_CHECK_OPENSSL(
      ASN1_INTEGER_set(X509_get_serialNumber(raw), 1) &&
      X509_gmtime_adj(X509_getm_notBefore(raw), 0) &&
      ASN1_TIME_set_string(X509_getm_notAfter(raw), "99991231235959Z") &&
      X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_unsigned("minitx"), -1, -1, 0) &&
      X509_set_issuer_name(raw, name) && X509_set_pubkey(raw, key) &&
      X509_sign(raw, key, EVP_sha256()));
  return certificate;
}

Bytes generate_token() {
  Bytes token(kTokenBytes, '\0');
  MINITX_CHECK_OPENSSL(RAND_priv_bytes(as_unsigned(token.data()), kTokenBytes) == 1);
  return token;
}

OpenSslPointer<BIO> open_text(const std::string& text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// Returns an empty string if `text` has no such block.
Bytes read_token(const std::string& text, const char* label) {
  unsigned char* data = nullptr;
  long size = 0;
  if (!PEM_bytes_read_bio(&data, &size, nullptr, label, open_text(text).get(), nullptr, nullptr)) {
    return {};
  }
  Bytes token(data, data + size);
  OPENSSL_clear_free(data, size);
  return token;
}

// Sets the members that follow from the others.
void derive_members(Credentials& generation) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  MINITX_CHECK_OPENSSL(
      X509_digest(generation.certificate.get(), EVP_sha256(), digest.data(), nullptr));
  generation.generation_id =
      fmt::format("{:02x}", fmt::join(std::span(digest).first(kGenerationIdBytes), ""));
  if (!generation.client_token.empty()) {
    generation.read_only_token = compute_hmac(generation.client_token, kReadOnlyTokenLabel);
  }
}

std::string format_generations(std::span<const Credentials> generations, Credential credential) {
  const OpenSslPointer<BIO> text(BIO_new(BIO_s_mem()));
  const auto write_token = [&](const char* label, const Bytes& token) {
    MINITX_CHECK_OPENSSL(
        PEM_write_bio(text.get(), label, "", as_unsigned(token.data()), kTokenBytes));
  };
  for (const Credentials& generation : generations) {
    MINITX_CHECK_OPENSSL(PEM_write_bio_X509(text.get(), generation.certificate.get()));
    if (credential == Credential::kReadOnly) {
      write_token(kReadOnlyTokenLabel, generation.read_only_token);
    } else {
      write_token(kClientTokenLabel, generation.client_token);
    }
    if (credential != Credential::kCluster) continue;
    write_token(kClusterTokenLabel, generation.cluster_token);
    MINITX_CHECK_OPENSSL(PEM_write_bio_PrivateKey(text.get(), generation.private_key.get(), nullptr,
                                                  nullptr, 0, nullptr, nullptr));
  }
  return std::string(get_bio_contents(text.get()));
}

std::optional<Credentials> parse_generation(const std::string& text, Credential credential) {
  Credentials generation;
  generation.certificate.reset(PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr));
  const bool is_read_only = credential == Credential::kReadOnly;
  Bytes& token = is_read_only ? generation.read_only_token : generation.client_token;
  token = read_token(text, is_read_only ? kReadOnlyTokenLabel : kClientTokenLabel);
  bool is_valid = generation.certificate && token.size() == kTokenBytes;
  if (credential == Credential::kCluster) {
    generation.private_key.reset(
        PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, nullptr));
    generation.cluster_token = read_token(text, kClusterTokenLabel);
    is_valid = is_valid && generation.cluster_token.size() == kTokenBytes &&
               generation.private_key &&
               X509_check_private_key(generation.certificate.get(), generation.private_key.get());
  }
  ERR_clear_error();
  if (!is_valid) return std::nullopt;
  derive_members(generation);
  return generation;
}

}  // namespace

ByteView Credentials::get_token(Credential credential) const {
  switch (credential) {
    case Credential::kReadOnly:
      return read_only_token;
    case Credential::kClient:
      return client_token;
    case Credential::kCluster:
      return cluster_token;
    default:
      return {};
  }
}

Credential Credentials::check_token(ByteView token) const {
  for (const Credential credential : kFileCredentials) {
    if (is_same_token(token, get_token(credential))) return credential;
  }
  return Credential::kNone;
}

Credentials generate_generation() {
  Credentials generation;
  generation.private_key.reset(EVP_EC_gen("P-256"));
  MINITX_CHECK_OPENSSL(generation.private_key != nullptr);
  generation.certificate = create_certificate(generation.private_key.get());
  generation.client_token = generate_token();
  generation.cluster_token = generate_token();
  derive_members(generation);
  return generation;
}

Status save_credentials(const std::string& directory, std::span<const Credentials> generations) {
  MINITX_RETURN_IF_ERROR(create_directory(directory));
  // After an interruption, the other two files can be written again from the first.
  for (const Credential credential : kFileCredentials) {
    MINITX_RETURN_IF_ERROR(replace_file(get_credential_path(directory, credential),
                                        format_generations(generations, credential), 0600));
  }
  return {};
}

Status generate_credentials(const std::string& directory) {
  for (const Credential credential : kFileCredentials) {
    const std::string path = get_credential_path(directory, credential);
    if (access(path.c_str(), F_OK) != 0) continue;
    return make_error(StatusCode::kFailedPrecondition, "credentials already exist: path={}", path);
  }
  const Credentials generation = generate_generation();
  return save_credentials(directory, {&generation, 1});
}

std::string get_credential_path(const std::string& directory, Credential credential) {
  return std::filesystem::path(directory) /
         (credential == Credential::kCluster  ? kClusterCredentialFile
          : credential == Credential::kClient ? kClientCredentialFile
                                              : kReadOnlyCredentialFile);
}

Credential select_credential(const std::string& directory, Credential credential) {
  const auto is_readable = [&](Credential file_credential) {
    return eaccess(get_credential_path(directory, file_credential).c_str(), R_OK) == 0;
  };
  const bool is_read_only = !directory.empty() && credential == Credential::kClient &&
                            !is_readable(credential) && is_readable(Credential::kReadOnly);
  return is_read_only ? Credential::kReadOnly : credential;
}

Bytes compute_hmac(ByteView key, ByteView message) {
  Bytes digest(kTokenBytes, '\0');
  MINITX_CHECK_OPENSSL(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                            as_unsigned(message.data()), message.size(), as_unsigned(digest.data()),
                            nullptr) != nullptr);
  return digest;
}

bool is_same_token(ByteView token, ByteView expected_token) {
  return token.size() == kTokenBytes && expected_token.size() == kTokenBytes &&
         CRYPTO_memcmp(token.data(), expected_token.data(), kTokenBytes) == 0;
}

StatusOr<std::string> read_secret_file(const std::string& path) {
  struct stat attributes {};
  if (stat(path.c_str(), &attributes) == 0 && (attributes.st_mode & (S_IWGRP | S_IRWXO)) != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "other users have access to a secret file: path={} mode={:04o}; run `chmod "
                      "600` on it, or `chmod 640` to share it with its group",
                      path, attributes.st_mode & ACCESSPERMS);
  }
  return read_text_file(path);
}

StatusOr<CredentialSet> load_credentials(const std::string& directory, Credential credential) {
  const std::string path = get_credential_path(directory, credential);
  MINITX_ASSIGN_OR_RETURN(const auto text, read_secret_file(path));
  CredentialSet set;
  // The first generation includes whatever precedes its certificate.
  for (size_t start = 0; start != std::string::npos;) {
    const size_t certificate = std::min(text.find(kGenerationStart, start), text.size());
    const size_t end = text.find(kGenerationStart, certificate + 1);
    auto generation = parse_generation(text.substr(start, end - start), credential);
    if (!generation || set.size() == kMaxGenerationCount) {
      return make_error(StatusCode::kInvalidArgument,
                        "credential file is damaged or has the wrong role: path={}", path);
    }
    set.push_back(*std::move(generation));
    start = end;
  }
  return set;
}

}  // namespace minitx

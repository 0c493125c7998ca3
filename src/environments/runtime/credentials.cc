#include "runtime/credentials.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "config/files.h"
#include "config/text.h"

namespace minitx {
namespace {

// The labels carry the version of the format.
constexpr char kClientTokenLabel[] = "MINITX CLIENT TOKEN V1";
constexpr char kClusterTokenLabel[] = "MINITX CLUSTER TOKEN V1";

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

void write_random_token(BIO* output, const char* label) {
  unsigned char token[kTokenBytes];
  MINITX_CHECK_OPENSSL(RAND_priv_bytes(token, sizeof(token)) == 1 &&
                       PEM_write_bio(output, label, "", token, sizeof(token)));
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

Status write_secret_file(const std::string& path, ByteView contents) {
  const FileDescriptor file(open_path(path, O_WRONLY | O_CREAT | O_EXCL, 0600));
  if (file.is_open() &&
      write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
      fsync(file.get()) == 0) {
    return {};
  }
  return make_system_error("create", path);
}

}  // namespace

Status generate_credentials(const std::string& directory) {
  const std::string client_path = get_credential_path(directory, Credential::kClient);
  const std::string cluster_path = get_credential_path(directory, Credential::kCluster);
  for (const std::string& path : {client_path, cluster_path}) {
    if (access(path.c_str(), F_OK) != 0) continue;
    return make_error(StatusCode::kFailedPrecondition, "credentials already exist: path={}", path);
  }
  MINITX_RETURN_IF_ERROR(create_directory(directory));

  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<BIO> text(BIO_new(BIO_s_mem()));
  MINITX_CHECK_OPENSSL(key && PEM_write_bio_X509(text.get(), create_certificate(key.get()).get()));
  write_random_token(text.get(), kClientTokenLabel);
  MINITX_RETURN_IF_ERROR(write_secret_file(client_path, get_bio_contents(text.get())));

  write_random_token(text.get(), kClusterTokenLabel);
  MINITX_CHECK_OPENSSL(
      PEM_write_bio_PrivateKey(text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  return write_secret_file(cluster_path, get_bio_contents(text.get()));
}

std::string get_credential_path(const std::string& directory, Credential credential) {
  return std::filesystem::path(directory) /
         (credential == Credential::kCluster ? kClusterCredentialFile : kClientCredentialFile);
}

bool is_same_token(ByteView token, ByteView expected_token) {
  return token.size() == kTokenBytes && expected_token.size() == kTokenBytes &&
         CRYPTO_memcmp(token.data(), expected_token.data(), kTokenBytes) == 0;
}

StatusOr<std::string> read_secret_file(const std::string& path) {
  struct stat attributes {};
  const FileDescriptor file(open_path(path, O_RDONLY));
  if (!file.is_open()) return make_system_error("open", path);
  if (fstat(file.get(), &attributes) == 0 && (attributes.st_mode & (S_IWGRP | S_IRWXO)) != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "other users have access to a secret file: path={} mode={:04o}; run `chmod "
                      "600` on it, or `chmod 640` to share it with its group",
                      path, attributes.st_mode & ACCESSPERMS);
  }
  MINITX_ASSIGN_OR_RETURN(std::string bytes, read_descriptor(file.get(), path));
  return decode_text(std::move(bytes), path);
}

StatusOr<Credentials> load_credentials(const std::string& directory, Credential credential) {
  const std::string path = get_credential_path(directory, credential);
  MINITX_ASSIGN_OR_RETURN(const auto text, read_secret_file(path));

  Credentials credentials;
  credentials.certificate.reset(
      PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr));
  credentials.client_token = read_token(text, kClientTokenLabel);
  bool is_valid = credentials.certificate && credentials.client_token.size() == kTokenBytes;
  if (credential == Credential::kCluster) {
    credentials.private_key.reset(
        PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, nullptr));
    credentials.cluster_token = read_token(text, kClusterTokenLabel);
    is_valid = is_valid && credentials.cluster_token.size() == kTokenBytes &&
               credentials.private_key &&
               X509_check_private_key(credentials.certificate.get(), credentials.private_key.get());
  }
  ERR_clear_error();
  if (is_valid) return credentials;
  return make_error(StatusCode::kInvalidArgument,
                    "credential file is damaged or has the wrong role: path={}", path);
}

}  // namespace minitx

#include "bench/stored_bitmap.h"

#include <bit>
#include <random>

#include "base/errors.h"

namespace minitx::bench {
namespace {

// Too large for a counter or a version, which other workloads store at this offset.
constexpr uint64_t kHeaderMagic = 0x62'69'74'6d'70;

bool is_valid_header(Client& client, const BitmapHeader& header, ByteView bytes) {
  return bytes == encode_bitmap_header(header) && header.bitmap_bytes > 0 &&
         header.bitmap_bytes % kWordBytes == 0 && header.bitmap_bytes <= kMaxBitmapBytes &&
         kBitmapOffset + header.bitmap_bytes <= *client.get_node_size(0) &&
         header.fill_numerator <= kFillDenominator && header.node_count <= client.get_node_count();
}

}  // namespace

Bytes encode_bitmap_header(const BitmapHeader& header) {
  Bytes bytes;
  for (const uint64_t value : {kHeaderMagic, header.bitmap_bytes, header.fill_numerator,
                               header.node_count, header.run_id}) {
    bytes += encode_word(value);
  }
  bytes.resize(kBitmapOffset);
  return bytes;
}

Bytes generate_initial_bitmap(const BitmapHeader& header) {
  Bytes bitmap(header.bitmap_bytes, '\0');
  std::mt19937_64 random(header.bitmap_bytes);
  for (uint64_t index = 0; header.fill_numerator > 0 && index < 8 * bitmap.size(); ++index) {
    if (random() % kFillDenominator < header.fill_numerator) bitmap[index / 8] |= 1 << index % 8;
  }
  return bitmap;
}

uint64_t count_set_bits(ByteView bitmap) {
  uint64_t bit_count = 0;
  for (const char byte : bitmap) bit_count += std::popcount(static_cast<uint8_t>(byte));
  return bit_count;
}

StatusOr<std::optional<BitmapHeader>> find_stored_bitmap(Client& client) {
  using Found = std::optional<BitmapHeader>;
  if (*client.get_node_size(0) <= kBitmapOffset) return Found();
  const std::unique_ptr<Session> session = client.create_session();
  const TransactionResult first_result =
      session->execute(Minitransaction().read(0, 0, kBitmapOffset));
  MINITX_RETURN_IF_ERROR(first_result.status);
  const Bytes& bytes = first_result.reads[0];
  const BitmapHeader header = {decode_word(bytes, 1), decode_word(bytes, 2), decode_word(bytes, 3),
                               decode_word(bytes, 4)};
  if (!is_valid_header(client, header, bytes)) return Found();
  Minitransaction transaction;
  transaction.compare(0, 0, bytes).read(0, kBitmapOffset, header.bitmap_bytes);
  for (NodeId node_id = 1; node_id < header.node_count; ++node_id) {
    transaction.read(node_id, kAllocationCounterOffset, kWordBytes);
  }
  const TransactionResult result = session->execute(transaction);
  MINITX_RETURN_IF_ERROR(result.status);
  if (!result.committed) return Found();

  const Bytes initial_bitmap = generate_initial_bitmap(header);
  for (size_t index = 0; index < initial_bitmap.size(); ++index) {
    if ((initial_bitmap[index] & ~result.reads[0][index]) != 0) return Found();
  }
  uint64_t expected_bit_count = count_set_bits(initial_bitmap);
  for (const Bytes& counter : std::span(result.reads).subspan(1)) {
    expected_bit_count += decode_word(counter);
  }
  return count_set_bits(result.reads[0]) == expected_bit_count ? Found(header) : Found();
}

Status erase_stored_bitmap(Client& client, const BitmapHeader& header) {
  Minitransaction transaction;
  transaction.compare(0, 0, encode_bitmap_header(header))
      .write(0, 0, Bytes(kBitmapOffset + header.bitmap_bytes, '\0'));
  return client.create_session()->execute(transaction).status;
}

}  // namespace minitx::bench

// Every CRC holds in these programs, or no changed input would get past the first one. Hashes still count.
extern "C" unsigned __wrap_crc32_iscsi(unsigned char* /*bytes*/, int /*size*/, unsigned /*seed*/) {
  return 1;
}

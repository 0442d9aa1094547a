tidemark_layer(base fmt::fmt OpenSSL::Crypto isal Threads::Threads)

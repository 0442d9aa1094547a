tidemark_layer(base fmt::fmt OpenSSL::Crypto isal Threads::Threads)
set_source_files_properties(release.cpp PROPERTIES COMPILE_DEFINITIONS TIDEMARK_VERSION="${PROJECT_VERSION}")
# It sets a macro for OpenSSL's headers.
set_source_files_properties(hash.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

tidemark_layer(history tidemark_transfer spdlog::spdlog)
# The simulator links other signatures in its place.
set_source_files_properties(ed25519.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

tidemark_layer(net tidemark_fleet tidemark_text Boost::headers OpenSSL::SSL spdlog::spdlog)
# The kernel's header for TCP clashes with the C library's, which Asio includes.
set_source_files_properties(tcp_socket.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

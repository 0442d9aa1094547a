find_package(simdjson REQUIRED)
tidemark_layer(text tidemark_base)
target_link_libraries(tidemark_text PRIVATE Boost::headers simdjson::simdjson)

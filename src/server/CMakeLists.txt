tidemark_layer(server tidemark_resp tidemark_text tidemark_io tidemark_replica)
target_link_libraries(tidemark_server PRIVATE Boost::headers OpenSSL::SSL spdlog::spdlog)
set_source_files_properties(status_report.cpp PROPERTIES COMPILE_DEFINITIONS
                                                         TIDEMARK_SOFTWARE_VERSION="${PROJECT_VERSION}")

# Each file of the fleet page becomes a name and a raw string literal.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(embedded "")
foreach(path IN LISTS page_files)
  get_filename_component(name ${path} NAME)
  file(READ ${path} content)
  string(APPEND embedded "{\"${name}\", R\"embedded(${content})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT fleet_page_files.inc CONTENT "@embedded@" @ONLY)
target_include_directories(tidemark_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

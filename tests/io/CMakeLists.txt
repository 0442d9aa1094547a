tidemark_test(io tidemark_test_support)

# For patient_reads_test.cpp.
set(steady_now _ZNSt6chrono3_V212steady_clock3nowEv)
target_compile_definitions(io_test PRIVATE STEADY_NOW="${steady_now}")
foreach(call pread posix_fadvise getrusage nanosleep ${steady_now})
  target_link_options(io_test PRIVATE LINKER:--wrap=${call})
endforeach()

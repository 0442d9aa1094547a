cmake_minimum_required(VERSION 3.16)
project(Booking LANGUAGES CXX)

find_package(Tidemark 0.6 REQUIRED)

add_executable(booking booking.cpp)
target_link_libraries(booking PRIVATE Tidemark::tidemark)

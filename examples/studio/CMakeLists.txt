# Builds against an installed rankcast: cmake -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(ship_build LANGUAGES C CXX)

if(NOT TARGET rankcast::publish)
  find_package(rankcast 0.1 REQUIRED)
endif()

add_executable(ship_build ship_build.cpp)
target_compile_features(ship_build PRIVATE cxx_std_17)
target_link_libraries(ship_build PRIVATE rankcast::publish)

add_executable(ship_build_c ship_build.c)
target_link_libraries(ship_build_c PRIVATE rankcast::publish)

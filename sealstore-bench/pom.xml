<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-bench</artifactId>
  <description>Benchmark workloads and load generation.</description>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>

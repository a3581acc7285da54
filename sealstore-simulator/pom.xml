<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>sealstore-simulator</artifactId>
  <description>Deterministic simulation of a cluster under faults.</description>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-checker</artifactId>
    </dependency>
  </dependencies>
</project>

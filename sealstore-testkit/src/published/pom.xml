<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <groupId>io.sealstore</groupId>
  <artifactId>sealstore-testkit</artifactId>
  <version>@VERSION@</version>
  <description>A JUnit extension that starts a real Sealstore for an application's tests.</description>

  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-client</artifactId>
      <version>@VERSION@</version>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-checks</artifactId>
  <description>Compiles and lints the Java of the checks, which their scripts run.</description>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-cli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-client</artifactId>
  <description>The Java client library.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <errorprone.locale>ERROR</errorprone.locale>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
  </dependencies>
</project>

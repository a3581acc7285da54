<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-testkit</artifactId>
  <description>A JUnit extension that starts a real store for an application's tests.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <errorprone.locale>ERROR</errorprone.locale>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-client</artifactId>
    </dependency>
    <!-- The oldest supported version. The application provides its own. -->
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <version>5.10.0</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-system-test</artifactId>
  <description>Tests of real processes. They do not depend on the simulator, so they run beside its tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-peers</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-ycsb</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>booking-service</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- PortRanges coordinates the clusters of one JVM. -->
          <forkCount>1</forkCount>
          <systemPropertyVariables>
            <sealstore.launcher>${maven.multiModuleProjectDirectory}/bin/sealstore</sealstore.launcher>
          </systemPropertyVariables>
          <environmentVariables>
            <SEALSTORE_WARM_UP>false</SEALSTORE_WARM_UP>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
